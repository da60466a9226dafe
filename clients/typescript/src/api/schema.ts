/** A time, as a Date or in RFC 3339. */
export type Time = Date | string;

/** The definition of a collection. Durations are texts such as "720h". */
export interface Schema {
  /** Set in responses. A request with an outdated version cannot change the schema. */
  version?: number;
  fields: Record<string, Field>;
  /** Required if the collection has some. {} removes them all. */
  rank_profiles?: Record<string, RankProfile>;
  /** Used by queries that name no profile. */
  default_rank_profile?: string;
  retention?: Retention;
}

export interface Field {
  type: "counter" | "set" | "weights" | "keyword" | "keywords" | "text" | "number" | "boolean" | "timestamp" | "json" | "vector";
  /** A vector field requires it. */
  dimensions?: number;
  /** The lifetime of a set's elements. */
  ttl?: string;
  /** Makes a counter decay. A weights field requires it. */
  half_life?: string;
  /** Lets the prefixes and typos of a TextMatch match a text field. */
  fuzzy?: boolean;
}

/** The base score log2(1 + max(0, sum of weight * value)) + unix_ms(time_field) / half_life_ms. */
export interface RankProfile {
  weights?: Record<string, number>;
  time_field?: string;
  half_life?: string;
  divide_by?: Divisor;
}

/** Subtracts log2(prior + max(0, sum of weight * value)) from a base score. prior is positive. */
export interface Divisor {
  weights: Record<string, number>;
  prior: number;
}

/** Hides, and later frees, the entities whose timestamp field is absent or older than max_age. */
export interface Retention {
  field: string;
  max_age: string;
  min_cutoff?: Time;
}
