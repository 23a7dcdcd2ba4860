'use strict';

// RxDB stores a pull at any time after it has received it, such as after a push or a slow modifier.
// Meanwhile an upload or a check may have replaced the revision, so the write itself consults and updates the record.

const { MAX_DOWNLOAD_COUNT, appendDownload } = require('./rxdb-downloads');
const { supersedesRevision } = require('./rxdb-store');

/**
 * @typedef {import('./rxdb-store').Version} Version
 * @typedef {{version: Version, inputDigest: string, digests: string[]}} Delivery `digests` has those of the pull modifier's results for it.
 */

class PullGuard {
  /** The revisions that RxDB has received and not stored, in the order of their arrival. @type {Map<string, Delivery[]>} */
  #deliveriesById = new Map();

  /** @param {import('./rxdb-store').RxDbStore} store */
  constructor(store) {
    this.store = store;
    const { pull } = store.replication;
    if (pull?.modifier) pull.modifier = this.#observeModifier(pull.modifier);
  }

  /** A modifier that is not deterministic gives RxDB another result than the helper. @param {(serverState: any) => any} modifier */
  #observeModifier(modifier) {
    return async (serverState) => {
      const inputDigest = await this.store.computeDigest(serverState);
      const state = await modifier(serverState);
      for (const delivery of this.#deliveriesById.get(state[this.store.primaryPath]) ?? []) {
        if (delivery.inputDigest !== inputDigest) continue;
        const digest = await this.store.computeDigest(state);
        delivery.digests = [...new Set([...delivery.digests, digest])].slice(-MAX_DOWNLOAD_COUNT);
      }
      return state;
    };
  }

  /** @param {import('./rxdb-downloads').Download[]} downloads */
  addDownloads(downloads) {
    for (const { id, version, inputDigest } of downloads) {
      this.#deliveriesById.set(id, [...this.#deliveriesById.get(id) ?? [], { version, inputDigest, digests: [version.digest] }].slice(-MAX_DOWNLOAD_COUNT));
    }
  }

  /** Answers the write of an outdated pull with 409, after which RxDB skips it. @param {any} internalState */
  attachTo({ input, downstreamBulkWriteFlag }) {
    const { forkInstance } = input;
    const bulkWrite = async (rows, context) => {
      if (context !== await downstreamBulkWriteFlag) return forkInstance.bulkWrite(rows, context);
      const pullsById = new Map(await Promise.all(rows.map(async (row) => {
        const [id, digests] = [row.document[this.store.primaryPath], await this.store.computeLocalDigests(row.document)];
        return [id, { row, digests }];
      })));
      pullsById.forEach((pull, id) => { pull.version = this.#takeVersion(id, pull.digests.digest); });
      return this.store.runBetweenErasures(() => this.#writePulls(forkInstance, pullsById, context));
    };
    // The collection and its other replications share `forkInstance`.
    input.forkInstance = Object.assign(Object.create(forkInstance), { bulkWrite });
  }

  /** @param {any} forkInstance @param {Map<string, {row: any, digests: Pick<Version, 'digest' | 'bodyDigest' | 'localAttachments'>, version?: Version}>} pullsById @param {string} context */
  async #writePulls(forkInstance, pullsById, context) {
    const errorsById = new Map();
    await this.store.updateRecords([...pullsById.keys()], ({ id, record }) => {
      const { row, digests, version = record.downloads?.at(-1) ?? record.base } = pullsById.get(id);
      const recorded = [record.base, ...record.downloads ?? []].findLast((candidate) => candidate && candidate.rev === version?.rev);
      // A check deletes the record of an erased document.
      const isObsolete = !recorded && (!version || !record.serverId || record.obsoleteRevs?.includes(version.rev));
      errorsById.delete(id);
      if (isObsolete || (this.store.replication.push && row.previous && supersedesRevision(record.base, version.rev))) {
        errorsById.set(id, { isError: true, status: 409, documentId: id, writeRow: row, documentInDb: row.previous, context });
      } else if (recorded && recorded !== record.base) {
        Object.assign(recorded, digests);
      } else if (recorded?.digest !== digests.digest || recorded.bodyDigest !== digests.bodyDigest) {
        appendDownload(record, { ...recorded ?? version, ...digests });
      }
    });
    const validIds = [...pullsById.keys()].filter((id) => !errorsById.has(id));
    const { error: errors } = validIds.length > 0 ? await forkInstance.bulkWrite(validIds.map((id) => pullsById.get(id).row), context) : { error: [] };
    // A later creation would hide which download RxDB has stored.
    await this.store.updateRecords(validIds);
    return { error: [...errors, ...errorsById.values()] };
  }

  /** Returns the received revision with `digest`, and removes one delivery of it. RxDB may store an earlier delivery later. @param {string} id @param {string} digest */
  #takeVersion(id, digest) {
    const deliveries = this.#deliveriesById.get(id) ?? [];
    const index = deliveries.findLastIndex(({ digests }) => digests.includes(digest));
    // No digest matches if RxDB has started with a modifier that is neither deterministic nor observed.
    const delivery = (index >= 0 ? deliveries.splice(index, 1) : deliveries.splice(0)).at(-1);
    if (deliveries.length === 0) this.#deliveriesById.delete(id);
    return delivery?.version;
  }
}

module.exports = { PullGuard };
