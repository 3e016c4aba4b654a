/** The parts that all panels share. */

import type { ComponentChildren } from "preact";
import { useLayoutEffect, useRef } from "preact/hooks";

import type { Problem } from "../diagnosis";
import { isWatchInFront } from "../marks/state";

/** It comes into view when it opens, and when its `subject` changes. */
export function Panel(props: {
  name: string;
  subject?: string | number;
  title: ComponentChildren;
  onClose: () => void;
  children: ComponentChildren;
}) {
  const section = useRef<HTMLElement>(null);
  useLayoutEffect(() => {
    const column = section.current?.closest("aside:not(.watch)");
    if (!column) return;
    isWatchInFront.value = false;
    // A hidden column cannot scroll, and is displayed by the next render.
    requestAnimationFrame(() => {
      if (section.current) column.scrollTop = section.current.offsetTop;
    });
  }, [props.subject]);
  return (
    <section ref={section} class="panel" aria-label={props.name}>
      <header>
        <h2>{props.title}</h2>
        <button aria-label="Close" onClick={props.onClose}>
          ×
        </button>
      </header>
      {props.children}
    </section>
  );
}

/** A `ref` that focuses its element once. */
export function focusOnMount(element: HTMLElement | null) {
  element?.focus();
}

export function TokenForm(props: {
  title: string;
  label: string;
  action: string;
  onSubmit: (token: string) => void;
  children?: ComponentChildren;
}) {
  const submit = (event: SubmitEvent) => {
    event.preventDefault();
    const input = (event.target as HTMLFormElement).elements[0] as HTMLInputElement;
    props.onSubmit(input.value.trim());
  };
  return (
    <form class="panel token" onSubmit={submit}>
      <h2>{props.title}</h2>
      <input
        ref={focusOnMount}
        type="password"
        autocomplete="current-password"
        aria-label={props.label}
        pattern="\s*[!-~]+\s*"
        required
      />
      <button>{props.action}</button>
      {props.children}
    </form>
  );
}

export function Facts({ facts }: { facts: Record<string, string | false | undefined> }) {
  const entries = Object.entries(facts).filter(([, value]) => value);
  return <dl>{entries.flatMap(([name, value]) => [<dt>{name}</dt>, <dd>{value}</dd>])}</dl>;
}

export function ProblemNotice({ problem }: { problem?: Problem }) {
  return problem ? <p class={`notice is-${problem.severity}`}>{problem.text}</p> : null;
}
