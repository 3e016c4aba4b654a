/** The pages of the audit log. */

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

/** Every word of `filter` must occur in some text of `record`, and a number as a whole. */
export function isMatch(record: AuditRecord, filter: string): boolean {
  const fields = record.fields.flatMap((field) => [field.name, field.old, field.new]);
  const text = [describeAuthor(record), record.action, record.subject, ...fields].join(" ");
  const words = filter.toLowerCase().split(/\s+/);
  const numbers = new Set(text.match(/\d+/g));
  const hasWord = (word: string) =>
    /^\d+$/.test(word) ? numbers.has(word) : text.toLowerCase().includes(word);
  return words.every(hasWord);
}
