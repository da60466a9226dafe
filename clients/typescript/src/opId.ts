import { createHash, randomUUID } from "node:crypto";

/** Returns a random UUIDv7 with the given time in Unix milliseconds, by default the current one. */
export function generateOpId(unixMs = Date.now()): string {
  return `${formatTime(unixMs)}-7${randomUUID().slice(15)}`;
}

/**
 * Returns the UUIDv7 of an event, so that a replay of the event counts once. The other clients derive the same id.
 *
 * key identifies the event, for example "views/3/1042" for a topic, partition and offset.
 * eventTime, a Date or Unix milliseconds, must be stored with the event, not read from the clock on delivery.
 */
export function deriveOpId(eventTime: Date | number, key: string): string {
  const digest = createHash("sha256").update(key).digest();
  digest.writeUInt8(0x80 | (digest.readUInt8(2) & 0x3f), 2); // The variant.
  const digits = digest.toString("hex", 0, 10);
  return `${formatTime(Number(eventTime))}-7${digits.slice(1, 4)}-${digits.slice(4, 8)}-${digits.slice(8)}`;
}

function formatTime(unixMs: number): string {
  if (!(unixMs >= 0 && unixMs < 2 ** 48)) throw new RangeError(`the time of an op id is ${unixMs}; expected Unix milliseconds that fit 48 bits`);
  const digits = Math.floor(unixMs).toString(16).padStart(12, "0");
  return `${digits.slice(0, 8)}-${digits.slice(8)}`;
}
