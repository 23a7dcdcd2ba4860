'use strict';

// A random history of one device and one partition, and the model that it must satisfy.
// Each write appends a unique note to the `notes` of its parent, so a body names the content that it derives from.

const { deviceFactories } = require('./devices');
const { readStoredText } = require('./stored-text');

const DOCUMENT_COUNT = 2;

class History {
  steps = [];
  violations = [];

  /** For each id, the notes that the server has stored. */
  storedNotes = new Map();
  notesByRev = new Map();

  /** The notes that must never return, and those of the revisions that the helper may remove. */
  purgedNotes = new Set();
  removableNotes = new Set();
  erasedPatients = new Set();

  /** The device's writes that no later write of the device, and no conflict, has superseded. */
  deviceWrites = new Map();

  /** For each id, a revision that the application has retained, as an open form does. */
  openDocuments = new Map();
  conflicts = [];
  deniedIds = new Set();

  /** Whether a restore or a lost response may have deprived the server of a proof. */
  mayLackProof = false;
  isRestored = false;
  losesResponse = false;
  losesUpload = false;
  remainingRequestCount = Infinity;

  /** Runs once, after the device has received documents and before it stores them. It gets a function that runs a check. */
  afterDownload;

  /** Runs before each request of the device. */
  beforeRequest;

  constructor(databaseUrl, storeName, seed, stepKinds) {
    Object.assign(this, { databaseUrl, storeName, seed, ...stepKinds, name: `${storeName}-${seed}-x`, randomState: Math.imul(seed, 2654435761) });
    this.url = `${databaseUrl}/_partition/${this.name}`;
    this.ids = Array.from({ length: DOCUMENT_COUNT }, (_, index) => `${this.name}:${index}`);
    for (const id of this.ids) this.storedNotes.set(id, new Set());
  }

  /** RxDB limits the number of open collections, so the device restarts for each phase. */
  async runPhase(runActions) {
    this.device = await deviceFactories[this.storeName](this.name, {
      url: this.url,
      fetch: (url, init) => this.sendDeviceRequest(url, init),
      deviceName: 'tablet',
      beforePurge: (doc) => this.checkRemoval(doc._id ?? doc.id, doc),
      onDenied: ({ id }) => this.deniedIds.add(id),
      onError: (error) => this.violations.push(error.stack),
    }, {
      variant: this.seed,
      hasAttachments: this.hasOverlaps,
      onConflict: (...conflict) => this.recordConflict(...conflict),
      afterDownload: (checkPurges) => this.afterDownload?.(checkPurges),
    });
    await runActions(this).catch((error) => this.violations.push(`${JSON.stringify(error)} ${error.stack}`));
    await this.device.close();
  }

  async start() {
    await this.editOnServer(this.ids[0]);
    await this.syncDevice();
  }

  async runSteps(stepCount) {
    const actions = [
      ...Array(5).fill('editOnDevice'), ...Array(3).fill('editOnServer'), ...Array(3).fill('syncDevice'), ...Array(2).fill('checkDevice'), ...Array(2).fill('purgeLeaf'),
      'addConflict', 'addConflict', 'loseResponse', 'interruptCheck', 'resetCheckpoint', 'purgeId', 'orderErasure',
      ...this.hasCompoundSteps ? ['createAgain', 'createAgain', 'editStaleDocument', 'editStaleDocument', 'revertLostEdit', 'loseUpload', 'changeView', 'purgeId', 'checkDevice'] : [],
      ...this.hasOverlaps ? ['purgeDuringPull', 'createDuringCheck', 'addScan'].flatMap((action) => [action, action]) : [],
    ];
    for (let stepIndex = 0; stepIndex < stepCount; stepIndex++) {
      const [action, id] = [this.pickElement(actions), this.pickElement(this.ids)];
      this.steps.push(`${action} ${id.at(-1)}`);
      await this[action](id);
      await this.listServerLeaves(id);
    }
  }

  /** Tests that every write of the device was uploaded, purged or reported. */
  async finish() {
    this.steps.push('finish');
    await this.syncDevice();
    await this.checkDevice();
    for (const [note, { id, doc }] of this.deviceWrites) {
      const isRetained = doc._deleted || (await this.device.listLeaves(id)).some(({ notes }) => notes?.includes(note));
      if (!this.storedNotes.get(id).has(note) && !this.isRemovable(id, doc) && !(isRetained && this.deniedIds.has(id))) this.violations.push(`${note} is lost`);
    }
  }

  nextInteger(bound) {
    this.randomState = (Math.imul(this.randomState, 1664525) + 1013904223) >>> 0;
    return Math.floor(this.randomState / 2 ** 32 * bound);
  }

  pickElement(elements) {
    return elements[this.nextInteger(elements.length)];
  }

  createFields(parent) {
    const note = `<n${this.steps.length}>`;
    const patient = parent && this.nextInteger(4) > 0 ? parent.patient : `<p${this.steps.length}>`;
    this.steps.push(`${this.steps.pop() ?? 'start'} ${parent?.notes.at(-1) ?? ''}${note}${patient}`);
    return { notes: [...parent?.notes ?? [], note], patient };
  }

  async editOnDevice(id) {
    const parent = this.pickElement((await this.device.listLeaves(id)).filter(({ _deleted }) => !_deleted));
    const fields = { ...this.createFields(parent), isInvalid: this.nextInteger(8) === 0, ...this.nextInteger(6) === 0 && parent && { _deleted: true } };
    this.steps.push(`${this.steps.pop()}${fields.isInvalid ? ' invalid' : ''}${fields._deleted ? ' deleted' : ''}`);
    await this.writeOnDevice(id, parent, fields);
  }

  async writeOnDevice(id, parent, fields) {
    this.recordDeviceWrite(id, parent, fields);
    await this.device.writeDocument(id, parent, fields, this.nextInteger(2) === 0);
    const doc = (await this.device.listLeaves(id)).find(({ notes, _deleted }) => !_deleted && notes.at(-1) === fields.notes.at(-1));
    if (doc) this.openDocuments.set(id, doc);
  }

  recordDeviceWrite(id, parent, fields) {
    // A creation replaces an unsent deletion.
    for (const [note, write] of this.deviceWrites) if (parent ? parent.notes.includes(note) : write.id === id) this.deviceWrites.delete(note);
    this.deviceWrites.set(fields.notes.at(-1), { id, doc: fields });
  }

  async createAgain(id) {
    for (const leaf of (await this.device.listLeaves(id)).filter(({ _deleted }) => !_deleted)) await this.writeOnDevice(id, leaf, { notes: leaf.notes, patient: leaf.patient, _deleted: true });
    await this.writeOnDevice(id, undefined, this.createFields());
  }

  async editStaleDocument(id) {
    const parent = this.openDocuments.get(id);
    const fields = parent && this.createFields(parent);
    if (parent && await this.device.writeStaleDocument(id, parent, fields)) this.recordDeviceWrite(id, parent, fields);
  }

  /** The second edit repeats the content from before the first, so no note shows whether it was uploaded. */
  async revertLostEdit(id) {
    const parent = await this.syncSingleLeaf(id);
    if (!parent) return;
    const fields = { ...this.createFields(parent), patient: parent.patient };
    await this.device.writeDocument(id, parent, fields);
    await this.loseResponse();
    const { notes, patient, isInvalid } = parent;
    await this.device.writeDocument(id, (await this.device.listLeaves(id))[0], { notes, patient, ...isInvalid !== undefined && { isInvalid } });
    await this.syncDevice();
    if ((await this.listServerLeaves(id)).some((leaf) => leaf.notes?.includes(fields.notes.at(-1)))) this.violations.push(`the reversal of ${fields.notes.at(-1)} is lost`);
  }

  /** Another check removes the purged document before the device stores its pull. */
  async purgeDuringPull(id) {
    await this.purgeId(id);
    await this.device.checkPurges();
    await this.editOnServer(id);
    this.afterDownload = async (checkPurges) => {
      this.afterDownload = undefined;
      await this.listServerLeaves(id);
      await this.purgeId(id);
      await checkPurges();
    };
    await this.syncDevice();
    this.afterDownload = undefined;
    await this.resetCheckpoint();
    await this.syncDevice();
  }

  /** The server gets a new document under a purged id, and the device pulls it, before one of the requests of a check. */
  async createDuringCheck(id) {
    await this.syncDevice();
    await this.purgeId(id);
    const path = this.pickElement(['_purge_diff', '_bulk_get', '_revs_diff', '_revs_diff', 'confirmation']);
    const createDocument = async () => {
      this.beforeRequest = undefined;
      await this.editOnServer(id);
      await this.syncDevice();
    };
    this.beforeRequest = (url) => url.includes(path) && createDocument();
    await this.device.checkPurges();
    if (this.beforeRequest) await createDocument();
    await this.syncDevice();
    await this.checkDevice();
    const hasLiveLeaf = (leaves) => leaves.some(({ _deleted }) => !_deleted);
    const [deviceLeaves, serverLeaves] = [await this.device.listLeaves(id), await this.listServerLeaves(id)];
    if (hasLiveLeaf(serverLeaves) && deviceLeaves.length === 0) this.violations.push(`the device lacks ${serverLeaves[0].notes} after step ${this.steps.length}`);
  }

  /** The edit changes only an attachment, so no note shows whether it was uploaded. */
  async addScan(id) {
    const parent = await this.syncSingleLeaf(id);
    if (!parent) return;
    const name = `scan-${this.steps.length}`;
    await this.device.addScan(parent, name);
    await this.pickElement([() => {}, () => this.loseResponse(), () => this.loseUpload()])();
    await this.syncDevice();
    if (!this.deniedIds.has(id) && !(await this.listServerLeaves(id)).some(({ _attachments }) => _attachments?.[name])) this.violations.push(`${name} is lost`);
  }

  /** Returns the device's leaf of `id` after a sync, if it is live, the only one, and that of the server. */
  async syncSingleLeaf(id) {
    await this.syncDevice();
    const [[leaf, ...deviceConflicts], [serverLeaf, ...serverConflicts]] = [await this.device.listLeaves(id), await this.listServerLeaves(id)];
    const isSynced = leaf && !leaf._deleted && !serverLeaf?._deleted && String(leaf.notes) === String(serverLeaf?.notes);
    return isSynced && deviceConflicts.length + serverConflicts.length === 0 ? leaf : undefined;
  }

  changeView() {
    return this.device.changeView();
  }

  async editOnServer(id) {
    const parent = this.pickElement((await this.listServerLeaves(id)).filter(({ _deleted }) => !_deleted));
    const isDeletion = this.nextInteger(5) === 0 && parent;
    if (isDeletion) this.steps.push(`${this.steps.pop()} deletes ${parent.notes.at(-1)}`);
    const { _revisions, ...members } = parent ?? {};
    await this.postJson(`${this.url}/_bulk_docs`, { docs: [isDeletion ? { _id: id, _rev: parent._rev, _deleted: true } : { ...members, _id: id, ...this.createFields(parent) }] });
  }

  async addConflict(id) {
    const sibling = this.pickElement((await this.listServerLeaves(id)).filter(({ _revisions, notes }) => _revisions.ids.length > 1 && notes));
    if (!sibling) return this.editOnServer(id);
    const hash = Array.from({ length: 32 }, () => this.nextInteger(16).toString(16)).join('');
    const _revisions = { start: sibling._revisions.start, ids: [hash, ...sibling._revisions.ids.slice(1)] };
    await this.postJson(`${this.url}/_bulk_docs`, { new_edits: false, docs: [{ _id: id, _revisions, ...this.createFields({ ...sibling, notes: sibling.notes.slice(0, -1) }) }] });
  }

  async purgeLeaf(id) {
    const leaf = this.pickElement(await this.listServerLeaves(id));
    if (!leaf) return;
    this.steps.push(`${this.steps.pop()} ${leaf.notes?.at(-1)}`);
    await this.postJson(`${this.databaseUrl}/_purge`, { [id]: [leaf._rev] });
    const remaining = await this.listServerLeaves(id);
    if (remaining.length === 0) return this.recordWholePurge(id);
    // The ancestors of an empty tombstone, and of a leaf that an RxDB conflict handler wrote, are not in its notes.
    for (const [rev, note] of this.notesByRev) if (leaf._revisions.ids.includes(rev.split('-')[1])) this.removableNotes.add(note);
    const note = leaf.notes?.at(-1);
    if (note && !remaining.some(({ notes }) => notes?.includes(note))) this.purgedNotes.add(note);
  }

  async purgeId(id) {
    await this.postJson(`${this.databaseUrl}/_purge`, { [id]: '*' });
    this.recordWholePurge(id);
  }

  async orderErasure(id) {
    const formerLeaves = await Promise.all(this.ids.map((each) => this.listServerLeaves(each)));
    const patient = this.nextInteger(3) > 0 && this.pickElement(await this.device.listLeaves(id))?.patient;
    const order = patient ? { selector: { patient } } : { ids: [id], standing: this.nextInteger(3) === 0 };
    this.steps.push(`${this.steps.pop()} ${patient || order.standing}`);
    const { id: orderId } = await this.postJson(`${this.url}/_erasures`, { ...order, reference: 'case 1' });
    while ((await (await fetch(`${this.url}/_erasures/${orderId}`)).json()).state === 'running') await new Promise((resolve) => setTimeout(resolve, 10));
    if (!patient) return this.recordWholePurge(id);
    this.erasedPatients.add(patient);
    this.ids.filter((_, index) => formerLeaves[index].some((leaf) => leaf.patient === patient)).forEach((each) => this.recordWholePurge(each));
  }

  recordWholePurge(id) {
    for (const note of this.storedNotes.get(id)) [this.purgedNotes, this.removableNotes].forEach((notes) => notes.add(note));
  }

  async syncDevice() {
    const formerLeaves = await Promise.all(this.ids.map((id) => this.listServerLeaves(id)));
    await this.device.sync();
    for (const id of this.ids) await this.listServerLeaves(id);
    // RxDB, also without the helper, sends no deletion of a document that is deleted on the server.
    const deletedIds = this.ids.filter((_, index) => this.storeName === 'rxdb' && formerLeaves[index].length > 0 && formerLeaves[index].every(({ _deleted }) => _deleted));
    for (const [note, { id, doc }] of this.deviceWrites) if (doc._deleted && deletedIds.includes(id)) this.deviceWrites.delete(note);
  }

  /** The device goes offline when the server has stored its upload. */
  async loseResponse() {
    this.losesResponse = true;
    await this.runWithFault(() => this.syncDevice());
  }

  /** The device goes offline before the server has received its upload. */
  async loseUpload() {
    this.losesUpload = true;
    await this.runWithFault(() => this.syncDevice());
  }

  async interruptCheck() {
    this.remainingRequestCount = 1 + this.nextInteger(5);
    await this.runWithFault(() => this.device.checkPurges());
  }

  async runWithFault(runAction) {
    await runAction().catch((error) => this.remainingRequestCount < 0 || Promise.reject(error));
    Object.assign(this, { losesResponse: false, losesUpload: false, remainingRequestCount: Infinity });
  }

  resetCheckpoint() {
    return this.device.resetCheckpoint();
  }

  async checkDevice() {
    const earlierDeniedIds = this.deniedIds;
    this.deniedIds = new Set();
    await this.device.checkPurges();
    const [{ started_at: startedAt, confirmed_at: confirmedAt }] = (await (await fetch(`${this.url}/_devices`)).json()).devices;
    const storedText = await readStoredText(this.name);
    const isConfirmed = startedAt === confirmedAt;
    const forbiddenTexts = [...isConfirmed || !this.mayLackProof ? this.purgedNotes : [], ...isConfirmed ? this.erasedPatients : []];
    this.violations.push(...forbiddenTexts.filter((text) => storedText.includes(text)).map((text) => `the device holds ${text} after step ${this.steps.length}`));
    if (!isConfirmed && this.deniedIds.size === 0 && this.steps.at(-1) === 'finish' && earlierDeniedIds.size === 0) this.violations.push('the check is unconfirmed without a report');
    this.violations.push(...await this.device.findDefects());
    earlierDeniedIds.forEach((id) => this.deniedIds.add(id));
  }

  checkRemoval(id, doc) {
    if (!doc._deleted && !this.isRemovable(id, doc)) this.violations.push(`the helper removes the valid ${doc.notes.at(-1)} in step ${this.steps.length}`);
  }

  /** Returns whether the newest revision of `doc` that the server has seen is purged, or an ancestor of a purged one. */
  isRemovable(id, { notes, patient }) {
    if (this.conflicts.some(([note, serverNote]) => notes.includes(note) && this.removableNotes.has(serverNote))) return true;
    // After a restore, a purge can name an ancestor of a revision that only the device holds.
    if (this.isRestored && notes.some((note) => this.purgedNotes.has(note))) return true;
    const lastStoredIndex = notes.findLastIndex((note) => this.storedNotes.get(id).has(note));
    return notes.slice(Math.max(lastStoredIndex, 0)).some((note) => this.removableNotes.has(note)) || (lastStoredIndex >= 0 && this.erasedPatients.has(patient));
  }

  /** RxDB may drop a write only for a revision that it does not derive from. A write that wins becomes an edit of that revision. */
  recordConflict(doc, serverDoc, prefersDevice) {
    if (prefersDevice) return void this.conflicts.push([doc.notes.at(-1), serverDoc.notes.at(-1)]);
    const lastStoredNote = doc.notes.findLast((note) => this.storedNotes.get(doc.id).has(note));
    if (serverDoc._deleted || serverDoc.notes.at(-1) !== lastStoredNote) this.deviceWrites.delete(doc.notes.at(-1));
  }

  /** Also tests that no purged note has returned. */
  async listServerLeaves(id) {
    const { results } = await this.postJson(`${this.url}/_bulk_get?revs=true`, { docs: [{ id }] });
    const leaves = results[0].docs.flatMap(({ ok }) => ok ?? []).sort((a, b) => String(a.notes).localeCompare(String(b.notes)));
    for (const { _rev, notes } of leaves.filter((leaf) => leaf.notes)) {
      this.recordRevision(id, _rev, notes);
      this.violations.push(...notes.filter((note) => this.purgedNotes.has(note)).map((note) => `the server has ${note} again`));
    }
    return leaves;
  }

  recordRevision(id, rev, notes) {
    this.notesByRev.set(rev, notes.at(-1));
    notes.forEach((note) => this.storedNotes.get(id).add(note));
  }

  async sendDeviceRequest(url, init) {
    await this.beforeRequest?.(url);
    if (--this.remainingRequestCount < 0) throw new TypeError('the device is offline');
    if (!url.includes('_bulk_docs')) return fetch(url, init);
    const { docs, new_edits: isNewEdit = true } = JSON.parse(init.body);
    if (this.losesUpload) {
      Object.assign(this, { remainingRequestCount: -1, mayLackProof: true });
      throw new TypeError('the upload is lost');
    }
    const response = await fetch(url, init);
    const rows = await response.clone().json();
    for (const [index, { _id, _rev, notes }] of docs.entries()) {
      const row = isNewEdit ? rows[index] : rows.find(({ id, rev }) => id === _id && rev === _rev) ?? { rev: _rev };
      if (notes && !row.error) this.recordRevision(_id, row.rev, notes);
    }
    if (!this.losesResponse) return response;
    Object.assign(this, { remainingRequestCount: -1, mayLackProof: true });
    throw new TypeError('the response is lost');
  }

  async postJson(url, body) {
    const response = await fetch(url, { method: 'POST', headers: { 'content-type': 'application/json' }, body: JSON.stringify(body) });
    if (!response.ok) throw new Error(`POST ${url} returned status ${response.status}: ${await response.text()}`);
    return response.json();
  }
}

/** Runs a history for each store and seed, with a backup and a restore of their database. Returns the violations. */
async function runHistories({ databasePath, firstSeed, seedCount, ...stepKinds }) {
  const histories = Object.keys(deviceFactories).flatMap((storeName) => (
    Array.from({ length: seedCount }, (_, index) => new History(location.origin + databasePath, storeName, firstSeed + index, stepKinds))));

  /** A live RxDB replication takes two of the browser's six connections. */
  async function runPhase(runActions) {
    const queue = histories.filter(({ violations }) => violations.length === 0);
    await Promise.all([0, 1, 2].map(async () => {
      for (let history; (history = queue.shift());) await history.runPhase(runActions);
    }));
  }

  await runPhase((history) => history.start().then(() => history.runSteps(12)));
  await fetch('/actions/createBackup');
  await runPhase((history) => history.runSteps(12).then(() => history.checkDevice()));
  await fetch('/actions/restoreBackup');
  await runPhase((history) => {
    history.steps.push('restore');
    Object.assign(history, { isRestored: true, mayLackProof: true });
    return history.runSteps(10).then(() => history.finish());
  });
  return histories.filter(({ violations }) => violations.length > 0).map(({ name, violations, steps }) => `${name}: ${[...new Set(violations)].join('; ')}\n  ${steps.join(', ')}`);
}

module.exports = { runHistories };
