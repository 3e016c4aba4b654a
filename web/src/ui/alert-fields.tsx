/** The fields of the zone form that select what an alarm zone reports. */

import { useRef } from "preact/hooks";

import {
  ALERT_KINDS,
  ALERTS,
  type AlertRule,
  parseAddresses,
  validateAddresses,
} from "../marks/alerts";
import { updateDraft } from "../marks/zone-editor";

const NO_RULE = { distance_m: undefined, duration_s: undefined, addresses: undefined };

export function AlertFields({ rule }: { rule: AlertRule }) {
  const lastAddresses = useRef(rule.addresses);
  lastAddresses.current = rule.addresses ?? lastAddresses.current;
  const selectTrigger = (text: string) => {
    const trigger = ALERT_KINDS.find((kind) => kind === text);
    updateDraft({ ...NO_RULE, trigger, ...(trigger && ALERTS[trigger].defaults) });
    if (trigger === "watch_list") updateDraft({ addresses: lastAddresses.current ?? [] });
  };
  const durationLabel = rule.trigger === "closest_approach" ? "Seconds ahead" : "For seconds";
  return (
    <>
      <label>
        Reports
        <select
          value={rule.trigger ?? "entry"}
          onChange={({ currentTarget }) => selectTrigger(currentTarget.value)}
        >
          <option>entry</option>
          {ALERT_KINDS.map((kind) => (
            <option key={kind} value={kind}>
              {ALERTS[kind].label}
            </option>
          ))}
        </select>
      </label>
      <LimitField key={`${rule.trigger} m`} rule={rule} name="distance_m" label="Within metres" />
      <LimitField key={`${rule.trigger} s`} rule={rule} name="duration_s" label={durationLabel} />
      {rule.addresses && (
        <label>
          Addresses
          <textarea
            ref={(element) => element?.setCustomValidity(validateAddresses(rule.addresses ?? []))}
            required
            defaultValue={rule.addresses.join("\n")}
            onInput={({ currentTarget }) =>
              updateDraft({ addresses: parseAddresses(currentTarget.value) })
            }
          />
        </label>
      )}
    </>
  );
}

function LimitField(props: { rule: AlertRule; name: "distance_m" | "duration_s"; label: string }) {
  const value = props.rule[props.name];
  if (value === undefined) return null;
  return (
    <label>
      {props.label}
      <input
        required
        type="number"
        min={1}
        defaultValue={value}
        onChange={({ currentTarget }) => updateDraft({ [props.name]: Number(currentTarget.value) })}
      />
    </label>
  );
}
