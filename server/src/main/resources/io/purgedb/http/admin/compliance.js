// @ts-check
// Renders the legal holds, backups and standbys of all databases.
import {createElement, createTable, formatCount, formatSeconds, formatTime} from './elements.js';

/**
 * @typedef {{name: string, reference: string, user: string, created_at: string, kind: string,
 *   matched_count: number, block_reads: boolean}} Hold
 * @typedef {{name: string, legal_holds: Hold[], backup_age_seconds: number | null,
 *   registry_age_seconds: number | null}} DatabaseReport
 */

/** @type {(databases: DatabaseReport[]) => HTMLElement} */
export function renderHolds(databases) {
  return createTable(['Name', 'Database', 'Reference', 'Scope', '#Documents when placed', 'Reads', 'Placed'],
    databases.flatMap((database) => database.legal_holds.map((hold) => [
      ...[hold.name, database.name, hold.reference].map((text) => createElement('span', 'text', text)),
      hold.kind, formatCount(hold.matched_count), hold.block_reads ? 'blocked' : 'permitted',
      createElement('span', 'text', `${formatTime(hold.created_at)} by ${hold.user}`),
    ])),
    'No legal holds.');
}

/** @type {(standbys: {database: string, phase: string, lag_seconds: number, error: string | null}[]) => HTMLElement} */
export function renderStandbys(standbys) {
  return createTable(['Database', 'This cluster', '#Lag'],
    standbys.map((standby) => [
      createElement('div', 'text', standby.database, createElement('p', 'error', standby.error ?? '')),
      standby.phase.replaceAll('_', ' '), formatSeconds(Math.ceil(standby.lag_seconds)),
    ]),
    'No database has a standby.');
}

/** @type {(databases: DatabaseReport[]) => HTMLElement} */
export function renderBackups(databases) {
  return createTable(['Database', '#Age of the backup', '#Age of the saved purges'],
    databases.map((database) => [
      createElement('span', 'text', database.name),
      ...[database.backup_age_seconds, database.registry_age_seconds]
        .map((seconds) => seconds === null ? 'none recorded' : formatSeconds(seconds)),
    ]),
    'No databases.');
}
