// @ts-check
// Sends the page's requests with a session cookie, and starts and ends that session. A node without
// a metadata leader cannot confirm a session, so the page then asks for the password and sends that.

const REQUEST_TIMEOUT_MILLIS = 15_000;

/** The Basic credentials that replace the cookie until the page is reloaded. @type {{Authorization?: string}} */
let passwordHeaders = {};
let isSessionUnconfirmed = false;

/** A response with an error status. */
export class ResponseError extends Error {
  /**
   * @param {number} status
   * @param {string} reason
   */
  constructor(status, reason) {
    super(reason);
    this.status = status;
  }
}

/** @type {(path: string, options?: RequestInit) => Promise<Response>} */
export async function fetchResponse(path, options = {}) {
  // The origin omits the credentials of the page's URL, which fetch refuses.
  const response = await fetch(location.origin + path, {
    cache: 'no-store',
    headers: {'X-Requested-With': 'fetch', ...passwordHeaders},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
    ...options,
  });
  if (!response.ok) {
    const {error, reason} = await response.json();
    if (error === 'session_unconfirmed' && !passwordHeaders.Authorization) {
      setSessionUnconfirmed(true);
    }
    throw new ResponseError(response.status, reason);
  }
  if (isSessionUnconfirmed && path === '/_cluster/status') {
    setSessionUnconfirmed(false);
  }
  return response;
}

/** @type {(isUnconfirmed: boolean) => void} */
function setSessionUnconfirmed(isUnconfirmed) {
  isSessionUnconfirmed = isUnconfirmed;
  document.body.dataset.session = isUnconfirmed ? 'none' : 'active';
  showSessionError(isUnconfirmed ? 'This node reaches no metadata leader, and cannot confirm the session. Enter the password to see its status.' : '');
}

/** @type {(fields: FormData) => void} */
function submitCredentials(fields) {
  if (isSessionUnconfirmed) {
    const bytes = new TextEncoder().encode(`${fields.get('name')}:${fields.get('password')}`);
    passwordHeaders = {Authorization: `Basic ${btoa(String.fromCodePoint(...bytes))}`};
    setSessionUnconfirmed(false);
  } else {
    changeSession({method: 'POST', body: new URLSearchParams([...fields].map((field) => field.map(String)))});
  }
}

/** @type {(error: unknown) => string} */
export function describeError(error) {
  return error instanceof ResponseError ? error.message : `${location.host} does not answer.`;
}

/** Shows the sign-in form or the status, and returns whether to poll the status. @type {() => Promise<boolean>} */
export async function restoreSession() {
  const form = /** @type {HTMLFormElement} */ (document.getElementById('sign-in'));
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    submitCredentials(new FormData(form));
  });
  document.getElementById('sign-out')?.addEventListener('click', () => changeSession({method: 'DELETE'}));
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
  document.body.dataset.session = isAdministrator ? 'active' : 'none';
  return isAdministrator;
}

/** The reload discards the password and the data of the previous session. @type {(options: RequestInit) => void} */
function changeSession(options) {
  fetchResponse('/_session', options)
    .then(() => location.reload(), (error) => showSessionError(describeError(error)));
}

/** @type {(message: string) => void} */
function showSessionError(message) {
  document.getElementById('session-error')?.replaceChildren(message);
}
