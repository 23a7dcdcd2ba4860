'use strict';

// RxDB stores a pull at any time after it has received it, such as after a push or a slow modifier.
// Meanwhile an upload or a check may have replaced the revision, so the write itself consults and updates the record.

const { MAX_DOWNLOAD_COUNT, appendDownload } = require('./rxdb-downloads');
const { supersedesRevision } = require('./rxdb-store');

/** @typedef {import('./rxdb-store').Version} Version */

class PullGuard {
  /** The revisions that RxDB has received and not stored, oldest first. @type {Map<string, Version[]>} */
  #versionsById = new Map();

  /** @param {import('./rxdb-store').RxDbStore} store */
  constructor(store) {
    this.store = store;
  }

  /** @param {import('./rxdb-downloads').Download[]} downloads */
  addDownloads(downloads) {
    for (const { id, version } of downloads) this.#versionsById.set(id, [...this.#versionsById.get(id) ?? [], version].slice(-MAX_DOWNLOAD_COUNT));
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

  /** Returns the received revision with `digest`, and removes it and the earlier ones. @param {string} id @param {string} digest */
  #takeVersion(id, digest) {
    const versions = this.#versionsById.get(id) ?? [];
    // No digest matches if the pull modifier is not deterministic.
    const version = versions.findLast((candidate) => candidate.digest === digest) ?? versions.at(-1);
    versions.splice(0, versions.indexOf(version) + 1);
    if (versions.length === 0) this.#versionsById.delete(id);
    return version;
  }
}

module.exports = { PullGuard };
