'use strict';

/* global indexedDB */

/** Returns every record of the device `name` as text, with its attachments, views and replication state. */
async function readStoredText(name) {
  const awaitRequest = (request) => new Promise((resolve) => { request.onsuccess = () => resolve(request.result); });
  const texts = [];
  for (const { name: databaseName } of (await indexedDB.databases()).filter((database) => database.name.includes(name))) {
    const database = await awaitRequest(indexedDB.open(databaseName));
    for (const storeName of database.objectStoreNames) {
      const records = await awaitRequest(database.transaction(storeName).objectStore(storeName).getAll());
      texts.push(JSON.stringify(records, (_, value) => (value instanceof Blob ? void texts.push(value.text()) : value)));
    }
    database.close();
  }
  return (await Promise.all(texts)).join();
}

module.exports = { readStoredText };
