"use strict";
// The server renders everything. This script only replaces the main element with a newer one.
const refreshIntervalMs = 1000;
const requestTimeoutMs = 3000;

async function refreshPage() {
  try {
    const response = await fetch(location.href, { signal: AbortSignal.timeout(requestTimeoutMs) });
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    const main = page.querySelector("main");
    if (!response.ok || main === null) {
      throw new Error(`the answer has status ${response.status} and no page`);
    }
    // Replacing the page would clear a selection before it is copied.
    const isSelecting = !getSelection().isCollapsed;
    if (!isSelecting) {
      document.querySelector("main").replaceWith(main);
    }
    document.body.className = isSelecting ? "frozen" : "";
  } catch {
    document.body.className = "stale";
  }
  setTimeout(refreshPage, refreshIntervalMs);
}

setTimeout(refreshPage, refreshIntervalMs);
