export type Operand = string | number | bigint | boolean | Date;

/** A candidate matches one of sources, all of filters, every word of text, one of ids, and nothing in exclude. An empty list matches nothing. */
export interface QueryRequest {
  collection: string;
  rank_profile?: string;
  limit?: number;
  deadline_ms?: number;
  viewer?: Viewer;
  sources?: readonly Source[];
  /** Whether a score has the highest boost of the matching sources, which is the default, or their sum. */
  boost_mode?: "max" | "sum";
  /** A list of rules requires rerank. */
  diversity?: Diversity | readonly Diversity[];
  rerank?: Rerank;
  explore?: Explore;
  similarity?: Similarity;
  filters?: readonly Filter[];
  text?: string;
  text_match?: TextMatch;
  ids?: readonly string[];
  exclude?: Exclude;
  page_after?: PageAfter;
  /** "" for the first page of a scroll, and then the next_cursor of the previous page. */
  cursor?: string;
  /** With "exclude", stale shards contribute nothing and are listed as missing. */
  stale?: "include" | "exclude";
  /** The fields of each hit. The default is every field but sets, weights and vectors. */
  fields?: readonly string[];
  /** Needs the write token. */
  include_deleted?: boolean;
  /** Adds the number of matches. */
  count?: boolean;
  explain?: boolean;
}

/** The entity whose sets in_viewer, not_in_viewer and viewer_fields refer to. */
export interface Viewer {
  collection: string;
  id: string;
  /** Fails the query if the viewer's shard is missing. The default is true if a filter has not_in_viewer. */
  required?: boolean;
}

/** Selects candidates. One without a field matches everything. */
export interface Source {
  field?: string;
  in?: readonly Operand[];
  in_viewer?: string;
  text?: string;
  /** A weights field of the viewer. An item gains boost * clamp(sum of its keys' weights / largest magnitude, -1, 1). */
  weighted_by_viewer?: string;
  weighted_by?: Readonly<Record<string, number>>;
  boost?: number;
  /** Returned as the source of each hit that belongs to this source. */
  name?: string;
  max_hits?: number;
}

/** A field with at least one operator, or only any. An absent value passes only not_in, not_in_viewer and an exists of false. */
export interface Filter {
  field?: string;
  in?: readonly Operand[];
  not_in?: readonly Operand[];
  in_viewer?: string;
  not_in_viewer?: string;
  gt?: Operand;
  gte?: Operand;
  lt?: Operand;
  lte?: Operand;
  exists?: boolean;
  any?: readonly Filter[];
}

/** At most max_hits hits of a page share a value of the keyword field. */
export interface Diversity {
  field: string;
  max_hits?: number;
  /** The least number of hits between two with one value. Requires rerank. */
  min_gap?: number;
}

/** Orders the best candidates by an expression instead of their score. Caps and the limit then apply. */
export interface Rerank {
  candidates: number;
  expression: string;
  parameters?: Readonly<Record<string, number>>;
}

/** Fills positions, counted from 0, with random entities that pass filters and the query's filters, text and exclusions. */
export interface Explore {
  filters?: readonly Filter[];
  positions: readonly number[];
}

/** Numbers, or the base64 of little-endian float32. Array.from converts a Float32Array. */
export type Vector = readonly number[] | string;

/** Adds weight * cosine to each score. It has one of to, to_viewer and to_id. Items without a vector in field never match. */
export interface Similarity {
  field: string;
  weight: number;
  to?: Vector;
  /** A vector field of the viewer. If the viewer has none, every cosine is 0. */
  to_viewer?: string;
  /** The item whose vector is used. It is left out of the hits. */
  to_id?: string;
  /** Searches until the page is proven. The shards that the deadline cuts off are missing. */
  exact?: boolean;
}

/** Ids to leave out, given directly or as sets of the viewer. */
export interface Exclude {
  ids?: readonly string[];
  viewer_fields?: readonly string[];
}

/** The last hit of the previous page. It may be passed whole, and only score and id are read. */
export interface PageAfter {
  score: number;
  id: string;
  shard?: number;
  fields?: unknown;
  source?: string;
}

/** Changes how a query's text matches. prefix and typos require a text field with fuzzy. */
export interface TextMatch {
  /** The last word, from 2 letters, also matches the words that start with it. */
  prefix?: boolean;
  /** A word of 4 or more letters also matches at one edit, and of 8 or more at two. */
  typos?: boolean;
  /** The number of distinct words that must match. The default is all. */
  min_words?: number;
  /** Adds weight times the quality of a match, from 0 to 1, to its score. */
  weight?: number;
}
