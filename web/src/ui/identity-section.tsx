/** Who the selected track says that it is, and whether the radars bear that out. */

import type { Identity } from "../api";
import type { Problem } from "../diagnosis";
import { describeShipType, findWarning, isInDistress, isTransmitting } from "../identity";
import { formatCount, formatRange } from "../units";
import { Facts, ProblemNotice } from "./panel";

const STATUS_TEXTS = {
  confirmed: "agrees with radar",
  probable: "probably this track; the next fix will tell",
  disagrees: "disagrees with radar",
  unverified: "no radar to check it",
  unseen: "not seen by radar",
  silent: "not transmitting",
};

export function IdentitySection({ identity = {} }: { identity?: Identity }) {
  const { mmsi, icao, transponder, name, callsign, squawk, ship_type, length_m } = identity;
  const status = transponder
    ? `${[mmsi && "AIS", icao && "ADS-B"].filter(Boolean).join(" and ")}, ${STATUS_TEXTS[transponder]}`
    : undefined;
  return (
    <>
      {listProblems(identity).map((problem) => (
        <ProblemNotice key={problem.text} problem={problem} />
      ))}
      <Facts
        facts={{
          Name: name,
          Callsign: callsign,
          MMSI: mmsi,
          ICAO: icao,
          Squawk: squawk,
          State: identity.on_ground && "on the ground",
          Type: ship_type !== undefined && describeShipType(ship_type),
          Length: length_m !== undefined && `${formatCount(length_m)} m`,
          Transponder: status ?? (!isTransmitting(identity) && STATUS_TEXTS.silent),
        }}
      />
    </>
  );
}

function listProblems(identity: Identity): Problem[] {
  const { transponder, offset_m = 0, duplicate, icao, distress } = identity;
  const problems: Problem[] = [];
  if (isInDistress(identity))
    problems.push({ severity: "alarm", text: "It sends a distress signal." });
  if (distress === "test")
    problems.push({ severity: "note", text: "It sends a test signal, and no distress." });
  if (transponder === "disagrees") {
    const detail = offset_m > 0 ? `is ${formatRange(offset_m)} away` : "does not fit";
    const text = `The position that it reports ${detail}. The chart shows that of the radars.`;
    problems.push({ severity: "alarm", text });
  }
  if (findWarning(identity) === "unseen") {
    const text = "Radars watch the position that it reports, and see nothing there.";
    problems.push({ severity: "warning", text });
  }
  if (duplicate) {
    const text = `Another transmitter sends the same ${icao ? "address" : "MMSI"}.`;
    problems.push({ severity: "warning", text });
  }
  return problems;
}
