// Runs the form that sets or changes the access token.

import { hasToken, saveToken } from "./api.js";
import { getElement } from "./dom.js";
import { clearAccessErrors } from "./errors.js";

const form = getElement("#token-form", HTMLFormElement);
const input = getElement("#token", HTMLInputElement);
const changeButton = getElement("#change-token", HTMLButtonElement);

export function bindTokenForm() {
  changeButton.hidden = !hasToken();
  changeButton.addEventListener("click", () => {
    form.hidden = !form.hidden;
    input.focus();
  });
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    replaceToken(input.value);
  });
  getElement("#sign-out", HTMLButtonElement).addEventListener("click", () => {
    saveToken("");
    location.reload();
  });
}

export function showTokenForm() {
  form.hidden = false;
}

/** @param {string} token */
function replaceToken(token) {
  saveToken(token);
  clearAccessErrors();
  form.reset();
  [form.hidden, changeButton.hidden] = [true, false];
}
