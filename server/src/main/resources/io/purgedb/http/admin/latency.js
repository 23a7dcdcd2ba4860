// @ts-check
// Derives recent rates and percentiles from the node's cumulative Prometheus histograms.

/**
 * @typedef {{upperBound: number, count: number}} Bucket
 * @typedef {{millis: number, bucketsByOperation: Map<string, Bucket[]>}} Sample
 * @typedef {{operation: string, rate: number, p50: string, p99: string}} Latency
 */

const WINDOW_MILLIS = 60_000;
const BUCKET_LINE =
  /^purgedb_http_request_duration_seconds_bucket\{method="(.+)",route="(.+)",le="(.+)"\} (\S+)$/gm;
/** The routes that this page and monitoring poll. */
const POLLING_ROUTE = /^\/(_cluster|_node|_standbys$|_utils|_up$|\{db\}\/_erasures$)/;

/** @type {Sample[]} */
let samples = [];

/**
 * Adds a scrape, and returns the operations of the window, the most frequent one first.
 *
 * @param {string} metricsText
 * @returns {Latency[]}
 */
export function updateLatencies(metricsText) {
  const latest = parseSample(metricsText);
  samples = [...samples.filter((sample) => latest.millis - sample.millis < WINDOW_MILLIS), latest];
  const oldest = samples[0];
  const latencies = [];
  for (const [operation, buckets] of latest.bucketsByOperation) {
    const earlierBuckets = oldest.bucketsByOperation.get(operation);
    const recentBuckets = buckets.map(({upperBound, count}, index) =>
      ({upperBound, count: count - (earlierBuckets?.[index].count ?? 0)}));
    const totalCount = recentBuckets[recentBuckets.length - 1].count;
    if (totalCount > 0) {
      latencies.push({
        operation,
        rate: totalCount * 1000 / (latest.millis - oldest.millis),
        p50: formatBound(recentBuckets, totalCount * 0.5),
        p99: formatBound(recentBuckets, totalCount * 0.99),
      });
    }
  }
  return latencies.sort((first, second) => second.rate - first.rate);
}

/** Forgets the window, since the node may have restarted. @type {() => void} */
export function resetLatencies() {
  samples = [];
}

/** @type {(metricsText: string) => Sample} */
function parseSample(metricsText) {
  /** @type {Map<string, Bucket[]>} */
  const bucketsByOperation = new Map();
  for (const [, method, route, upperBound, count] of metricsText.matchAll(BUCKET_LINE)) {
    if (method !== 'GET' || !POLLING_ROUTE.test(route)) {
      const operation = `${method} ${route}`;
      const bucket = {upperBound: Number(upperBound.replace('Inf', 'Infinity')), count: Number(count)};
      bucketsByOperation.set(operation, [...bucketsByOperation.get(operation) ?? [], bucket]);
    }
  }
  return {millis: performance.now(), bucketsByOperation};
}

/** Describes the bucket that holds the request of `rank`. @type {(buckets: Bucket[], rank: number) => string} */
function formatBound(buckets, rank) {
  const index = buckets.findIndex((bucket) => bucket.count >= rank);
  return Number.isFinite(buckets[index].upperBound)
    ? `≤ ${buckets[index].upperBound * 1000} ms`
    : `> ${buckets[index - 1].upperBound} s`;
}
