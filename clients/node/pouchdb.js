'use strict';

// Removes purged documents from a PouchDB database; see docs/reference/devices.md.

const { BATCH_SIZE, fetchDiff, postJson, scheduleChecks } = require('./purge-checks');

/**
 * @typedef {import('./purge-checks').Options} Options
 * @typedef {import('./purge-checks').Follower} Follower
 */

/**
 * Purges from the PouchDB `database` what the server has purged, now and periodically.
 *
 * @param {any} database @param {Options} options @returns {Follower}
 */
function followPouchDbPurges(database, options) {
  if (database.adapter !== 'indexeddb') {
    throw new TypeError(`PouchDB can purge only with the adapter "indexeddb", but the database has "${database.adapter}".`);
  }
  return scheduleChecks(options, async () => {
    for (let since = 0, rowCount = BATCH_SIZE; rowCount === BATCH_SIZE;) {
      const page = await database.changes({ since, limit: BATCH_SIZE });
      for (const id of Object.keys(await fetchDiff(options, page.results.map((row) => row.id)))) {
        await purgePouchDbLeaves(database, id, options);
      }
      [since, rowCount] = [page.last_seq, page.results.length];
    }
  });
}

/** @param {any} database @param {string} id @param {Options} options */
async function purgePouchDbLeaves(database, id, options) {
  const docs = (await database.get(id, { open_revs: 'all', revs: true })).flatMap((row) => row.ok ?? []);
  const diff = await postJson(options, '_purge_diff', { [id]: docs.map((doc) => doc._revisions) });
  const { purged = [], refused = [], leaves = [] } = diff[id] ?? {};
  for (const rev of refused) (options.onDenied ?? console.warn)({ id, rev, reason: 'The history of the revision cannot exclude a purged ancestor.' });
  if (purged.length === 0) return;
  // After a purge, PouchDB 9 lists a remaining tombstone as a live document.
  const purgesAllLeaves = docs.every((doc) => purged.includes(doc._rev) || (doc._deleted && leaves.includes(doc._rev)));
  // A purge also removes the ancestors, which may be leaves on the server. No sync would repeat those.
  const missing = leaves.filter((rev) => purgesAllLeaves || docs.every((doc) => doc._rev !== rev));
  const { results } = await postJson(options, '_bulk_get?revs=true&attachments=true', { docs: missing.map((rev) => ({ id, rev })) });
  for (const doc of docs.filter(({ _rev }) => purgesAllLeaves || purged.includes(_rev))) {
    await options.beforePurge?.(doc);
    await database.purge(id, doc._rev);
  }
  await database.bulkDocs(results.flatMap((result) => result.docs.flatMap((row) => row.ok ?? [])), { new_edits: false });
}

module.exports = { followPouchDbPurges };
