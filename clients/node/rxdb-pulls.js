'use strict';

// RxDB stores no pull while it pushes, and would then replace the uploaded document with the pulled ancestor.

const { MAX_DOWNLOAD_COUNT } = require('./rxdb-downloads');
const { supersedesRevision } = require('./rxdb-store');

class PullGuard {
  /** The revisions that RxDB has received and not stored, oldest first. @type {Map<string, {rev: string, digest: string}[]>} */
  #versionsById = new Map();

  /** @param {import('./rxdb-store').RxDbStore} store */
  constructor(store) {
    this.store = store;
  }

  /** @param {import('./rxdb-downloads').Download[]} downloads */
  addDownloads(downloads) {
    for (const { id, version: { rev, digest } } of downloads) this.#versionsById.set(id, [...this.#versionsById.get(id) ?? [], { rev, digest }].slice(-MAX_DOWNLOAD_COUNT));
  }

  /** Answers the write of an outdated pull with 409, after which RxDB skips it. @param {any} internalState */
  attachTo({ input, downstreamBulkWriteFlag }) {
    const { forkInstance } = input;
    const bulkWrite = async (rows, context) => {
      if (context !== await downstreamBulkWriteFlag) return forkInstance.bulkWrite(rows, context);
      const getId = ({ document }) => document[this.store.primaryPath];
      const revs = await Promise.all(rows.map(({ document }) => this.#takeRevision(document)));
      const entries = await this.store.loadEntries(rows.filter(({ previous }) => previous).map(getId));
      const basesById = new Map(entries.map(({ id, record }) => [id, record.base]));
      const outdatedRows = new Set(rows.filter((row, index) => revs[index] && supersedesRevision(basesById.get(getId(row)), revs[index])));
      const validRows = rows.filter((row) => !outdatedRows.has(row));
      const { error: errors } = validRows.length > 0 ? await forkInstance.bulkWrite(validRows, context) : { error: [] };
      return { error: [...errors, ...[...outdatedRows].map((row) => ({ isError: true, status: 409, documentId: getId(row), writeRow: row, documentInDb: row.previous, context }))] };
    };
    // The collection and its other replications share `forkInstance`.
    input.forkInstance = Object.assign(Object.create(forkInstance), { bulkWrite });
  }

  /** Returns the revision of the pulled `doc`, and removes it and the earlier ones from the received revisions. @param {any} doc */
  async #takeRevision(doc) {
    const [id, digest] = [doc[this.store.primaryPath], await this.store.computeDigest(doc)];
    const versions = this.#versionsById.get(id) ?? [];
    // No digest matches if the pull modifier is not deterministic.
    const version = versions.findLast((candidate) => candidate.digest === digest) ?? versions.at(-1);
    versions.splice(0, versions.indexOf(version) + 1);
    if (versions.length === 0) this.#versionsById.delete(id);
    return version?.rev;
  }
}

module.exports = { PullGuard };
