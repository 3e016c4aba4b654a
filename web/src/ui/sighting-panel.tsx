/** The panel of a track that the picture no longer has, from its mark or its alarm. */

import type { Sighting } from "../marks/api";
import { knownIdentities } from "../marks/known-identities";
import { marksByTrack } from "../marks/state";
import { selectTrack } from "../selection";
import * as units from "../units";
import { MarkSection } from "./mark-form";
import { Facts, Panel } from "./panel";

export function SightingPanel({ id, sighting }: { id: string; sighting: Sighting }) {
  const mark = marksByTrack.value.get(id);
  const { name, callsign, mmsi, icao } = knownIdentities.value.get(id) ?? {};
  return (
    <Panel name="Track" subject={id} title={`Track ${id}`} onClose={() => selectTrack(undefined)}>
      <p class="notice is-alarm">Not in this picture{mark?.end && `: ${mark.end.reason}`}.</p>
      <MarkSection key={id} id={id} formerIds={[]} isAbsent />
      <Facts
        facts={{
          Name: name,
          Callsign: callsign,
          MMSI: mmsi,
          ICAO: icao,
          Seen: units.formatDateTime(sighting.time),
          Position: units.formatPosition(sighting),
          Course: `${units.formatBearing(sighting.course_deg)}T`,
          Speed: units.formatSpeed(sighting.speed_mps),
        }}
      />
    </Panel>
  );
}
