import type { Time } from "./schema.js";

/** A 64-bit integer. Answers have a bigint only beyond Number.MAX_SAFE_INTEGER, and BigInt(value) converts both forms exactly. */
export type Counter = number | bigint;

/** With "eventual", the router may hold a write for up to 100 ms, and queries normally see it within 1 s of its acknowledgement. */
export type Visibility = "immediate" | "eventual";

/** The value that a decayed counter, or an increment of one, had at a time, which defaults to that of the write. */
export interface DecayedValue {
  value: number;
  at?: Time;
}

/** A number for each key of a weights field. */
export type WeightMap = Readonly<Record<string, number>>;

/** The map that a weights field had at a time, which defaults to that of the write. set and initial take it. */
export interface Weights {
  value: WeightMap;
  at?: Time;
}

/** An atomic change to one entity. */
export interface Op {
  collection: string;
  id: string;
  /** A UUIDv7. Ops with the same op_id and content take effect once. The client assigns one if it is absent. */
  op_id?: string;
  /** Assigns registers and the totals of counters. null clears one. */
  set?: Readonly<Record<string, unknown>>;
  /** Assigns the values that counters' increments are added to. */
  initial?: Readonly<Record<string, Counter | DecayedValue | Weights | WeightMap>>;
  initial_decayed?: Readonly<Record<string, number | DecayedValue>>;
  /** { value: -1, at: likedAt } withdraws what is left of a like from a decayed counter. */
  increment?: Readonly<Record<string, Counter | DecayedValue>>;
  increment_decayed?: Readonly<Record<string, DecayedValue>>;
  /** Adds to keys of weights fields. */
  increment_weights?: Readonly<Record<string, WeightMap>>;
  initial_weights?: Readonly<Record<string, Weights>>;
  add?: Readonly<Record<string, readonly string[]>>;
  remove?: Readonly<Record<string, readonly string[]>>;
  /** Hides the entity until a later restore. */
  delete?: boolean;
  restore?: boolean;
  /** Erases the entity permanently. */
  purge?: boolean;
}

/** Why reads do not show an acknowledged op: it has no effect on a purged entity, and shows on a deleted one after a restore. */
export type EntityState = "purged" | "deleted";

export interface HiddenOp {
  index: number;
  entity: EntityState;
}

/** The acknowledged ops that reads do not show. */
export interface WriteResult {
  /** The number of ops on purged entities. */
  ignored: number;
  hidden: HiddenOp[];
}

/** An op that is "refused" never takes effect. One that is "unknown" may. */
export type Outcome = "refused" | "unknown";
