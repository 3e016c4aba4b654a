/** The pages of the audit log. */

import type { Mark } from "../marks/api";

export interface AuditRecord {
  sequence: number;
  cycle: number;
  time: number;
  event_time: number | null;
  author: string;
  author_kind: "user" | "operator" | "crew" | "anonymous";
  node: number;
  action: string;
  subject: string;
  fields: { name: string; old: string; new: string }[];
}

export interface AuditPage {
  /** Newest first, without gaps. */
  records: AuditRecord[];
  earlier_cycle: number | null;
  confirmed: boolean;
}

/** Returns `newer`, continued by `older` if that has the record before it. */
export function joinPages(newer: AuditPage, older?: AuditPage): AuditPage {
  const sequence = (newer.records.at(-1)?.sequence ?? 0) - 1;
  const isPrevious = (record: AuditRecord) =>
    record.sequence === sequence && record.cycle === newer.earlier_cycle;
  const index = older?.records.findIndex(isPrevious) ?? -1;
  if (!older || index < 0) return newer;
  const records = [...newer.records, ...older.records.slice(index)];
  return { ...newer, records, earlier_cycle: older.earlier_cycle };
}

export function describeAuthor({ author, author_kind, node }: AuditRecord): string {
  if (author_kind === "crew") return `${author}, crew of R${node}`;
  return author_kind === "operator" ? `${author}, operator of root ${node}` : author;
}

/** A record that names a track also matches each name that `marks` or `records` give that track. */
export function filterRecords(
  records: AuditRecord[],
  marks: Pick<Mark, "track" | "name">[],
  filter: string,
): AuditRecord[] {
  const listTracks = ({ subject }: AuditRecord) => subject.match(/(?<=\btrack )\d+/g) ?? [];
  const namesByTrack = new Map(marks.map(({ track, name }) => [track, name]));
  for (const record of records)
    for (const field of record.fields.filter(({ name }) => name === "name"))
      for (const track of listTracks(record))
        namesByTrack.set(track, [namesByTrack.get(track), field.old, field.new].join(" "));
  return records.filter((record) => {
    const fields = record.fields.flatMap((field) => [field.name, field.old, field.new]);
    const names = listTracks(record).map((track) => namesByTrack.get(track));
    const texts = [describeAuthor(record), record.action, record.subject, ...fields, ...names];
    return isMatch(texts.join(" "), filter);
  });
}

/** Every word of `filter` must occur in `text`, and a number as a whole. */
function isMatch(text: string, filter: string): boolean {
  const words = filter.toLowerCase().split(/\s+/);
  const numbers = new Set(text.match(/\d+/g));
  const hasWord = (word: string) =>
    /^\d+$/.test(word) ? numbers.has(word) : text.toLowerCase().includes(word);
  return words.every(hasWord);
}
