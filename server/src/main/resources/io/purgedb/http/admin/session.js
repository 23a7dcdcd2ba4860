// @ts-check
// Sends the page's requests with a session cookie, and starts and ends that session. A node without
// a metadata leader cannot confirm a session, so the page then asks for the password and sends that.

const REQUEST_TIMEOUT_MILLIS = 15_000;
/** A preview may scan a database, and a sign-out waits for a metadata leader. */
const COMMAND_TIMEOUT_MILLIS = 300_000;
/** Keeps the path prefix of a proxy, and omits the credentials of the page's URL, which fetch refuses. */
const BASE_URL = location.origin + new URL('..', import.meta.url).pathname.slice(0, -1);
/** The key in `sessionStorage` of a warning that must outlive the reload. */
const WARNING_KEY = 'signOutWarning';
/** A node delays its response while it waits for a peer, so a timeout does not identify the silent node. */
export const TIMEOUT_MESSAGE = `The response of ${location.host} is late: that node or one of its peers does not answer.`;

/** The Basic credentials that replace the cookie until the page is reloaded. @type {{Authorization?: string}} */
let passwordHeaders = {};
let isSessionUnconfirmed = false;
let isSigningOut = false;

/** A response with an error status. */
export class ResponseError extends Error {
  /**
   * @param {number} status
   * @param {string} reason
   * @param {boolean} isSessionEnded whether the node refused the cookie
   */
  constructor(status, reason, isSessionEnded) {
    super(reason);
    this.status = status;
    this.isSessionEnded = isSessionEnded;
  }
}

/** A response that is not JSON, such as the error page of a proxy. The node may have got the request. */
class ProxyError extends Error {}

/** @type {(response: Response) => Promise<any>} */
function readJson(response) {
  return response.json().catch((error) => {
    throw error instanceof SyntaxError
      ? new ProxyError(`${location.host} answered with status ${response.status} and without JSON. Check its proxy.`)
      : error;
  });
}

/** @type {(path: string, options?: RequestInit) => Promise<Response>} */
export async function fetchResponse(path, options = {}) {
  const sentPasswordHeaders = passwordHeaders;
  const response = await fetch(BASE_URL + path, {
    cache: 'no-store',
    signal: AbortSignal.timeout(options.method ? COMMAND_TIMEOUT_MILLIS : REQUEST_TIMEOUT_MILLIS),
    ...options,
    headers: {'X-Requested-With': 'fetch', ...passwordHeaders, ...options.headers},
  });
  if (!response.ok) {
    const {error, reason} = await readJson(response);
    if (error === 'session_unconfirmed' && !passwordHeaders.Authorization && !isSessionUnconfirmed && !isSigningOut) {
      setSessionUnconfirmed(true);
    }
    if (response.status === 401 && passwordHeaders.Authorization && sentPasswordHeaders === passwordHeaders) {
      passwordHeaders = {};
      setSessionUnconfirmed(true);
      showSessionError(reason);
    }
    throw new ResponseError(response.status, reason, response.status === 401 && !sentPasswordHeaders.Authorization);
  }
  if (isSessionUnconfirmed && path === '/_cluster/status') {
    setSessionUnconfirmed(false);
  }
  return response;
}

/** Sends a POST request if there is a `body`, which is JSON text. @type {(path: string, body?: string) => Promise<any>} */
export async function fetchJson(path, body) {
  const options = body && {method: 'POST', headers: {'Content-Type': 'application/json'}, body};
  return readJson(await fetchResponse(path, options));
}

/** @type {(isUnconfirmed: boolean) => void} */
function setSessionUnconfirmed(isUnconfirmed) {
  isSessionUnconfirmed = isUnconfirmed;
  document.body.dataset.session = isUnconfirmed ? 'refused' : 'active';
  showSessionError(isUnconfirmed ? 'This node reaches no quorum of the metadata, and cannot confirm the session. Enter the password to see which nodes are silent.' : '');
}

/** @type {(fields: FormData) => void} */
function submitCredentials(fields) {
  if (isSessionUnconfirmed) {
    const bytes = new TextEncoder().encode(`${fields.get('name')}:${fields.get('password')}`);
    passwordHeaders = {Authorization: `Basic ${btoa(String.fromCodePoint(...bytes))}`};
    setSessionUnconfirmed(false);
  } else {
    sessionStorage.removeItem(WARNING_KEY);
    fetchResponse('/_session', {method: 'POST', body: new URLSearchParams([...fields].map((field) => field.map(String)))})
      .then(() => location.reload(), (error) => showSessionError(describeError(error)));
  }
}

/** @type {(error: unknown) => string} */
export function describeError(error) {
  if (error instanceof ResponseError || error instanceof ProxyError) {
    return error.message;
  }
  return error instanceof DOMException && error.name === 'TimeoutError' ? TIMEOUT_MESSAGE : `${location.host} does not answer.`;
}

/** Shows the sign-in form or the status, and returns whether to poll the status. @type {() => Promise<boolean>} */
export async function restoreSession() {
  const form = /** @type {HTMLFormElement} */ (document.getElementById('sign-in'));
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    submitCredentials(new FormData(form));
  });
  document.getElementById('sign-out')?.addEventListener('click', signOut);
  showSessionError(sessionStorage.getItem(WARNING_KEY) ?? '');
  /** @type {{userCtx: {name: string | null, roles: string[]}}} */
  const {userCtx: user} = await fetchResponse('/_session')
    .then((response) => response.json(), () => ({userCtx: {name: null, roles: []}}));
  if (isSessionUnconfirmed) {
    return true;
  }
  const isAdministrator = user.roles.includes('_admin');
  if (user.name !== null && !isAdministrator) {
    showSessionError(`${user.name} is not the server administrator.`);
  }
  showUser(user.name === null ? '' : `Signed in as ${user.name}`);
  document.body.dataset.session = user.name === null ? 'none' : isAdministrator ? 'active' : 'refused';
  return isAdministrator;
}

/** The reload discards the password and the data of the previous session. @type {() => Promise<void>} */
async function signOut() {
  isSigningOut = true;
  showSessionError('');
  showUser('Signing out…');
  try {
    await fetchResponse('/_session', {method: 'DELETE'});
  } catch (error) {
    // Every response of the node discards the cookie.
    if (!(error instanceof ResponseError)) {
      isSigningOut = false;
      showUser('Still signed in');
      showSessionError('The sign-out got no response. Repeat it.');
      return;
    }
    sessionStorage.setItem(WARNING_KEY, `This browser is signed out. ${error.message}`);
  }
  location.reload();
}

/** Returns to the sign-in form, unless a sign-out has yet to get its result. @type {() => void} */
export function handleEndedSession() {
  if (!isSigningOut) {
    location.reload();
  }
}

/** @type {(text: string) => void} */
function showUser(text) {
  document.getElementById('user')?.replaceChildren(text);
}

/** @type {(message: string) => void} */
function showSessionError(message) {
  document.getElementById('session-error')?.replaceChildren(message);
}
