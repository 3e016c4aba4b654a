// Bundles the console into the directory given as the first argument. Cargo's build script runs it.
// A file named `x.gz` is served as `x`, with gzip as its content encoding.
import { existsSync, mkdirSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { argv } from "node:process";
import { gzipSync } from "node:zlib";

import { build } from "esbuild";

import { buildLandTiles } from "./build-land.js";

const outputDirectory = argv[2];

function writeAsset(path, contents) {
  mkdirSync(dirname(path), { recursive: true });
  if (path.endsWith(".html")) writeFileSync(path, contents);
  else writeFileSync(`${path}.gz`, gzipSync(contents, { level: 9 }));
}

const { outputFiles } = await build({
  entryPoints: {
    index: "src/index.html",
    style: "src/style.css",
    app: "src/main.tsx",
    worker: "src/feed/worker.ts",
  },
  loader: { ".html": "copy" },
  outdir: outputDirectory,
  write: false,
  bundle: true,
  splitting: true,
  minify: true,
  format: "esm",
  target: "es2022",
  logLevel: "warning",
});
// Chunks have a hash in their names, so those of earlier builds would accumulate.
for (const name of existsSync(outputDirectory) ? readdirSync(outputDirectory) : []) {
  if (name.endsWith(".gz")) rmSync(join(outputDirectory, name));
}
for (const { path, contents } of outputFiles) writeAsset(path, contents);
for (const { name, rings } of buildLandTiles()) {
  writeAsset(join(outputDirectory, "land", `${name}.json`), JSON.stringify(rings));
}
