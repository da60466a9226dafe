// Runs the fault buttons of a local cluster. A deployment lacks their endpoints, so they stay hidden there.

/** @import {LocalState} from "./api.js" */
import { APIError, callRouter, isAccessError } from "./api.js";
import { getElement, setText } from "./dom.js";
import { clearError, showError } from "./errors.js";
import { renderProcessStates } from "./regions.js";
import { showTokenForm } from "./token.js";

let [isDeployment, isRefreshing] = [false, false];

export function bindControls() {
  document.addEventListener("click", ({ target, detail: clickCount }) => {
    if (!(target instanceof HTMLButtonElement) || !target.dataset.action) return;
    if (clickCount > 1) return; // The first click of a double click may have turned Restart into Kill.
    clearError("#action-error");
    callRouter(`local/${target.dataset.action}?target=${encodeURIComponent(target.dataset.target ?? "")}`, "").then(renderLocalState, (error) => {
      showError("#action-error", error);
      if (isAccessError(error)) showTokenForm();
    });
  });
}

export async function refreshControls() {
  if (isDeployment || isRefreshing) return;
  isRefreshing = true;
  try {
    renderLocalState(await callRouter("local/faults"));
  } catch (error) {
    isDeployment = error instanceof APIError && error.status === 404;
  }
  isRefreshing = false;
}

/** The faults are unknown while the router does not answer. */
export function clearFaults() {
  setText("#faults", "");
}

/** @param {LocalState} state */
function renderLocalState({ faults, nodes }) {
  document.body.classList.add("is-local");
  setText("#faults", faults.join("; "));
  getElement("#heal", HTMLButtonElement).disabled = faults.length === 0;
  renderProcessStates(nodes);
}
