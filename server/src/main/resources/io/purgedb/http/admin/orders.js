// @ts-check
// The form that previews an erasure order, and submits exactly the order that was previewed.
import {createElement, formatCount, setContent} from './elements.js';
import {describeError, fetchJson, ResponseError} from './session.js';

const MAX_LISTED_ID_COUNT = 20;
/** The limit of the server. */
const MAX_MATCH_COUNT = 200_000;

const form = /** @type {HTMLFormElement} */ (document.getElementById('new-order'));
const submitButton = /** @type {HTMLButtonElement} */ (document.getElementById('submit-order'));

/**
 * @typedef {{database: string, path: string, body: Record<string, unknown>, selectorText?: string}} Order
 * @typedef {{target_count: number, matched_count: number, retained_count: number | null, sample_ids: string[],
 *   unknown_ids: string[], preview_token: string | null}} Preview
 */

/** The latest order to be previewed, until an input changes. @type {Order | null} */
let previewedOrder = null;
/** Counts inputs and previews, so that a late response does not replace what followed it. */
let formEventCount = 0;

/** Keeps the selected database if it still exists. @type {(names: string[]) => void} */
export function setDatabaseNames(names) {
  const select = /** @type {HTMLSelectElement} */ (document.getElementById('order-database'));
  const selectedName = select.value;
  setContent(select.id, new Option('Select a database', ''), ...names.map((name) => new Option(name, name)));
  select.value = selectedName;
}

/** @type {(onSubmission: () => void) => void} */
export function initializeOrderForm(onSubmission) {
  form.addEventListener('input', () => {
    formEventCount++;
    discardPreview('');
  });
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    const previewNumber = ++formEventCount;
    previewOrder().catch((error) => previewNumber === formEventCount && showError(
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
  const fields = /** @type {Record<string, string>} */ (Object.fromEntries(new FormData(form)));
  const {database, kind, targets} = fields;
  const partition = fields.partition.trim();
  const reference = fields.reference.trim();
  const partitionPath = partition ? `/_partition/${encodeURIComponent(partition)}` : '';
  const path = `/${encodeURIComponent(database)}${partitionPath}/_erasures`;
  if (kind === 'ids') {
    return {database, path, body: {ids: targets.split(/\r?\n/).filter((line) => line.trim() !== ''), reference}};
  }
  // Text that is not exactly one JSON value could add members to the order.
  JSON.parse(targets);
  const body = {leaves_only: kind === 'leaves_only', max_matches: MAX_MATCH_COUNT, reference};
  return {database, path, body, selectorText: targets};
}

/**
 * Sends the selector as it was typed. Parsing would round numbers and drop repeated members, and so select other documents.
 * @type {(order: Order) => Promise<any>}
 */
function postOrder({path, body, selectorText}) {
  const json = JSON.stringify(body);
  return fetchJson(path, selectorText === undefined ? json : `{"selector":${selectorText},${json.slice(1)}`);
}

/** @type {() => Promise<void>} */
async function previewOrder() {
  discardPreview('Counting the matches…');
  const order = previewedOrder = parseForm();
  /** @type {Preview} */
  const result = await postOrder({...order, body: {...order.body, dry_run: true}});
  if (order !== previewedOrder) {
    return;
  }
  if (!result.preview_token) {
    showError(`The selector matches ${formatDocuments(result.matched_count)}, and an order permits `
      + `${formatCount(MAX_MATCH_COUNT)}. Divide it by a further condition.`);
    return;
  }
  order.body.preview_token = result.preview_token;
  const retainedCount = result.retained_count ?? 0;
  const purgedCount = result.target_count - result.matched_count - result.unknown_ids.length;
  setContent('order-result',
    createElement('p', '', `Matching documents: ${formatIds(result.sample_ids, result.matched_count)}`),
    createElement('p', '', retainedCount === 0 ? ''
      : `Under a legal hold, and erased only after its release: ${formatCount(retainedCount)}`),
    createElement('p', '', purgedCount === 0 ? '' : `Ids that are already purged: ${formatCount(purgedCount)}`),
    createElement('p', 'error', result.unknown_ids.length === 0 ? ''
      : `Ids that never existed: ${formatIds(result.unknown_ids, result.unknown_ids.length)}`));
  submitButton.textContent = result.matched_count === 0
    ? `Submit the order in ${order.database}, although no document matches`
    : `Erase ${formatDocuments(result.matched_count)} in ${order.database} irreversibly`;
  submitButton.hidden = false;
}

/** @type {(count: number) => string} */
function formatDocuments(count) {
  return `${formatCount(count)} ${count === 1 ? 'document' : 'documents'}`;
}

/** @type {(ids: string[], totalCount: number) => string} */
function formatIds(ids, totalCount) {
  const list = ids.slice(0, MAX_LISTED_ID_COUNT).join(', ') + (totalCount > MAX_LISTED_ID_COUNT ? ', …' : '');
  return totalCount === 0 ? 'none' : `${formatCount(totalCount)} (${list})`;
}

/** @type {(order: Order) => Promise<void>} */
async function submitOrder(order) {
  discardPreview('Submitting the order…');
  const submittedEventCount = formEventCount;
  try {
    const {id} = await postOrder(order);
    if (formEventCount === submittedEventCount) {
      form.reset();
    }
    discardPreview(`Order ${id} is accepted.`);
  } catch (error) {
    const isRefused = error instanceof ResponseError && error.status < 500;
    showError(describeError(error) + (isRefused ? '' : ' The order may still run. Search for its reference before you repeat it.'));
  }
}
