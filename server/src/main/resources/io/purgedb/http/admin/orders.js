// @ts-check
// The form that previews an erasure order, and submits exactly the order that was previewed.
import {createElement, formatCount, setContent} from './elements.js';
import {describeError, fetchJson, ResponseError} from './session.js';

const MAX_LISTED_ID_COUNT = 20;

const form = /** @type {HTMLFormElement} */ (document.getElementById('new-order'));
const submitButton = /** @type {HTMLButtonElement} */ (document.getElementById('submit-order'));

/** @typedef {{path: string, body: Record<string, unknown>}} Order */
/** The latest order to be previewed, until an input changes. @type {Order | null} */
let previewedOrder = null;

/** Keeps the selected database if it still exists. @type {(names: string[]) => void} */
export function setDatabaseNames(names) {
  const select = /** @type {HTMLSelectElement} */ (document.getElementById('order-database'));
  const selectedName = select.value;
  setContent(select.id, new Option('Select a database', ''), ...names.map((name) => new Option(name, name)));
  select.value = selectedName;
}

/** @type {(onSubmission: () => void) => void} */
export function initializeOrderForm(onSubmission) {
  form.addEventListener('input', () => discardPreview(''));
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    previewOrder().catch((error) => showError(
      error instanceof SyntaxError ? `The selector is not JSON: ${error.message}` : describeError(error)));
  });
  submitButton.addEventListener('click', () => previewedOrder && submitOrder(previewedOrder).then(onSubmission));
}

/** @type {(message: string) => void} */
function discardPreview(message) {
  previewedOrder = null;
  submitButton.hidden = true;
  setContent('order-result', message);
}

/** @type {(message: string) => void} */
function showError(message) {
  setContent('order-result', createElement('p', 'error', message));
}

/** @type {() => Order} */
function parseForm() {
  const {database, partition, kind, targets, reference} =
    /** @type {Record<string, string>} */ (Object.fromEntries(new FormData(form)));
  const partitionPath = partition ? `/_partition/${encodeURIComponent(partition)}` : '';
  const scope = kind === 'ids'
    ? {ids: targets.split(/\r?\n/).filter((line) => line.trim() !== '')}
    : {selector: parseWithExactNumbers(targets), leaves_only: kind === 'leaves_only'};
  return {path: `/${encodeURIComponent(database)}${partitionPath}/_erasures`, body: {...scope, reference}};
}

/** A rounded number could select another patient. @type {(json: string) => unknown} */
function parseWithExactNumbers(json) {
  // @ts-ignore TypeScript's library lacks JSON.rawJSON and the reviver's context.
  return JSON.parse(json, (_, value, context) => typeof value === 'number' ? JSON.rawJSON(context.source) : value);
}

/** @type {() => Promise<void>} */
async function previewOrder() {
  discardPreview('Counting the matches…');
  const order = previewedOrder = parseForm();
  /** @type {{target_count: number, matched_count: number, sample_ids: string[], unknown_ids: string[]}} */
  const result = await fetchJson(order.path, {...order.body, dry_run: true});
  if (order !== previewedOrder) {
    return;
  }
  if ('selector' in order.body) {
    order.body.max_matches = Math.max(1, result.target_count);
  }
  setContent('order-result',
    createElement('p', '', `Matching documents: ${formatIds(result.sample_ids, result.matched_count)}`),
    createElement('p', 'error', result.unknown_ids.length === 0 ? ''
      : `Ids that never existed: ${formatIds(result.unknown_ids, result.unknown_ids.length)}`));
  submitButton.textContent =
    `Erase ${formatCount(result.target_count)} ${result.target_count === 1 ? 'document' : 'documents'} irreversibly`;
  submitButton.hidden = false;
}

/** @type {(ids: string[], totalCount: number) => string} */
function formatIds(ids, totalCount) {
  const list = ids.slice(0, MAX_LISTED_ID_COUNT).join(', ') + (totalCount > MAX_LISTED_ID_COUNT ? ', …' : '');
  return totalCount === 0 ? 'none' : `${formatCount(totalCount)} (${list})`;
}

/** @type {(order: Order) => Promise<void>} */
async function submitOrder({path, body}) {
  discardPreview('Submitting the order…');
  try {
    const {id} = await fetchJson(path, body);
    form.reset();
    discardPreview(`Order ${id} is accepted.`);
  } catch (error) {
    const isRefused = error instanceof ResponseError && error.status < 500;
    showError(describeError(error) + (isRefused ? '' : ' The order may still run. Search for its reference before you repeat it.'));
  }
}
