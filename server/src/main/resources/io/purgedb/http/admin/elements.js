// @ts-check
// Creates elements and formats values. Strings always become text nodes, never markup.

/** @typedef {Node | string} Content */

/**
 * @param {string} tagName
 * @param {string} className
 * @param {...Content} children
 * @returns {HTMLElement}
 */
export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

/** Keeps the unchanged nodes, and so their selection and focus. @type {(elementId: string, ...children: Content[]) => void} */
export function setContent(elementId, ...children) {
  patchChildren(/** @type {Node} */ (document.getElementById(elementId)), createElement('div', '', ...children));
}

/** @type {(target: Node, source: Node) => void} */
function patchChildren(target, source) {
  const children = [...source.childNodes];
  [...target.childNodes].slice(children.length).forEach((child) => child.remove());
  children.forEach((child, index) => {
    const current = target.childNodes[index];
    if (current === undefined) {
      target.appendChild(child);
    } else if (current.cloneNode().isEqualNode(child.cloneNode())) {
      patchChildren(current, child);
    } else {
      current.replaceWith(child);
    }
  });
}

/**
 * @param {string} state selects the color
 * @param {string} [label]
 * @returns {HTMLElement}
 */
export function createBadge(state, label = state.replaceAll('_', ' ')) {
  const badge = createElement('span', 'badge', label);
  badge.dataset.state = state;
  return badge;
}

/**
 * @param {Record<string, number>} counts by state
 * @returns {HTMLElement[]}
 */
export function createCountBadges(counts) {
  return Object.entries(counts).map(([state, count]) =>
    createBadge(state, `${formatCount(count)} ${state.replaceAll('_', ' ')}`));
}

/**
 * @param {string[]} headings a leading `#` aligns the column to the right
 * @param {Content[][]} rows
 * @param {string} emptyText replaces a table without rows
 * @returns {HTMLElement}
 */
export function createTable(headings, rows, emptyText) {
  if (rows.length === 0) {
    return createElement('p', 'note', emptyText);
  }
  /** @type {(tagName: string, cells: Content[]) => HTMLElement} */
  const createRow = (tagName, cells) => createElement('tr', '', ...headings.map((heading, column) => {
    const cell = createElement(tagName, heading.startsWith('#') ? 'number' : '', cells[column] ?? '');
    cell.dataset.heading = heading.replace('#', '');
    return cell;
  }));
  return createElement('table', '',
    createRow('th', headings.map((heading) => heading.replace('#', ''))),
    ...rows.map((row) => createRow('td', row)));
}

/** @type {(count: number) => string} */
export const formatCount = (count) => Math.round(count).toLocaleString('en-US');

/** @type {(byteCount: number) => string} */
export function formatBytes(byteCount) {
  const units = ['B', 'KiB', 'MiB', 'GiB', 'TiB'];
  const exponent = Math.min(Math.floor(Math.log2(byteCount || 1) / 10), units.length - 1);
  return `${(byteCount / 1024 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${units[exponent]}`;
}

/** @type {(seconds: number | null) => string} */
export function formatSeconds(seconds) {
  if (seconds === null) {
    return '–';
  }
  if (seconds < 120) {
    return `${seconds} s`;
  }
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** @type {(time: string | null) => string} */
export const formatTime = (time) => time === null ? '–' : new Date(time).toLocaleString();

/** Returns the start of a sentence, such as "Nodes 0 and 2". @type {(nodeIds: number[]) => string} */
export function formatNodes(nodeIds) {
  return `${nodeIds.length === 1 ? 'Node' : 'Nodes'} ${new Intl.ListFormat('en').format(nodeIds.map(String))}`;
}
