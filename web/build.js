// Bundles the console into the directory given as the first argument. Cargo's build script runs it.
import { argv } from "node:process";

import { build } from "esbuild";

await build({
  entryPoints: {
    index: "src/index.html",
    style: "src/style.css",
    app: "src/main.tsx",
    worker: "src/feed/worker.ts",
  },
  loader: { ".html": "copy" },
  outdir: argv[2],
  bundle: true,
  minify: true,
  format: "esm",
  target: "es2022",
  logLevel: "warning",
});
