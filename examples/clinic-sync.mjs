// A tablet of one clinic: syncs that clinic's partition with PouchDB, and prints each record.
//   npm install pouchdb
//   node clinic-sync.mjs http://nurse:PASSWORD@127.0.0.1:5984/clinics c17 [patient note]
// With `patient` and `note` it first stores a record, which also works offline.
// In a browser, add the purge helper of docs/reference/devices.md.

import { randomUUID } from 'node:crypto';
import { createRequire } from 'node:module';

const PouchDB = createRequire(import.meta.url)('pouchdb');

const [databaseUrl, clinic, patient, note] = process.argv.slice(2);
if (!clinic) {
  console.error('usage: node clinic-sync.mjs DATABASE_URL CLINIC [PATIENT NOTE]');
  process.exit(2);
}

const records = new PouchDB(`records-${clinic}`);
if (patient) await records.put({ _id: `${clinic}:${randomUUID()}`, clinic, patient, note });

records
  .changes({ live: true, include_docs: true })
  .on('change', ({ doc }) => console.log(doc._id, doc._deleted ? 'deleted' : `${doc.patient}: ${doc.note}`));

records
  .sync(`${databaseUrl}/_partition/${encodeURIComponent(clinic)}`, { live: true, retry: true })
  .on('denied', ({ doc }) => console.error(`The server refused ${doc.id}: ${doc.reason}`))
  .on('error', (error) => {
    console.error(`The sync failed: ${error.reason ?? error.message}`);
    process.exit(1);
  });
