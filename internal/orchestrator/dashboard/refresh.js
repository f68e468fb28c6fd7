"use strict";
// The server renders everything. This script only makes the main element equal to a newer one.
const refreshIntervalMs = 1000;
const requestTimeoutMs = 3000;

// updateNode keeps every element that latest still has, and with it the scroll position and the focus.
function updateNode(node, latest) {
  if (node.nodeType !== Node.ELEMENT_NODE) {
    node.nodeValue = latest.nodeValue;
    return;
  }
  for (const name of node.getAttributeNames().filter(name => !latest.hasAttribute(name))) {
    node.removeAttribute(name);
  }
  for (const { name, value } of latest.attributes) {
    if (node.getAttribute(name) !== value) {
      node.setAttribute(name, value);
    }
  }
  let next = node.firstChild;
  for (const child of [...latest.childNodes]) {
    const match = findMatch(next, child);
    if (match === null) {
      node.insertBefore(child, next);
      continue;
    }
    removeSiblings(next, match);
    next = match.nextSibling;
    updateNode(match, child);
  }
  removeSiblings(next, null);
}

// findMatch returns the node from first on that can become latest, or null. Text displaces no element.
function findMatch(first, latest) {
  let node = first;
  while (node !== null && (node.nodeName !== latest.nodeName || node.id !== latest.id)) {
    node = latest.nodeType === Node.ELEMENT_NODE ? node.nextSibling : null;
  }
  return node;
}

function removeSiblings(first, end) {
  for (let node = first; node !== end; ) {
    const removed = node;
    node = node.nextSibling;
    removed.remove();
  }
}

async function refreshPage() {
  try {
    const response = await fetch(location.href, { signal: AbortSignal.timeout(requestTimeoutMs) });
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    const main = page.querySelector("main");
    if (!response.ok || main === null) {
      throw new Error(`the answer has status ${response.status} and no page`);
    }
    // An update would clear a selection before it is copied.
    const isSelecting = !getSelection().isCollapsed;
    if (!isSelecting) {
      updateNode(document.querySelector("main"), main);
    }
    document.body.className = isSelecting ? "frozen" : "";
  } catch {
    document.body.className = "stale";
  }
  setTimeout(refreshPage, refreshIntervalMs);
}

setTimeout(refreshPage, refreshIntervalMs);
