// @ts-check
// Sends the page's requests with a session cookie, and starts and ends that session.

const REQUEST_TIMEOUT_MILLIS = 15_000;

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
    headers: {'X-Requested-With': 'fetch'},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
    ...options,
  });
  if (!response.ok) {
    throw new ResponseError(response.status, (await response.json()).reason);
  }
  return response;
}

/** @type {(error: unknown) => string} */
export function describeError(error) {
  return error instanceof ResponseError ? error.message : `${location.host} does not answer.`;
}

/** Shows the sign-in form, or else the status, and returns whether it is the status. @type {() => Promise<boolean>} */
export async function restoreSession() {
  const form = /** @type {HTMLFormElement} */ (document.getElementById('sign-in'));
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    changeSession({method: 'POST', body: new URLSearchParams([...new FormData(form)].map((field) => field.map(String)))});
  });
  document.getElementById('sign-out')?.addEventListener('click', () => changeSession({method: 'DELETE'}));
  /** @type {{userCtx: {name: string | null, roles: string[]}}} */
  const {userCtx: user} = await fetchResponse('/_session')
    .then((response) => response.json(), () => ({userCtx: {name: null, roles: []}}));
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
